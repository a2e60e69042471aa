//! The links between the repository's Markdown pages, and the commands of the tutorial.

use std::path::{Path, PathBuf};
use std::process::Command;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::harness::{EXECUTABLE, expect_success};

const REPOSITORY: &str = env!("CARGO_MANIFEST_DIR");

fn list_pages(directory: &Path, is_recursive: bool) -> Vec<PathBuf> {
    let paths = (directory.read_dir().unwrap()).map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| match path.extension() {
            Some(extension) if extension == "md" => vec![path],
            _ if is_recursive && path.is_dir() => list_pages(&path, true),
            _ => Vec::new(),
        })
        .collect()
}

/// Returns the anchor of each heading, as GitHub derives it.
fn list_anchors(text: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|letter| letter.is_alphanumeric() || " -_".contains(letter));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn is_link_valid(page: &Path, url: &str) -> bool {
    let (path, anchor) = url.split_once('#').unwrap_or((url, ""));
    let target = match path {
        "" => page.to_owned(),
        _ => page.with_file_name(path),
    };
    let has_anchor = || {
        let anchors = list_anchors(&std::fs::read_to_string(&target).unwrap());
        anchors.iter().any(|other| other == anchor)
    };
    url.contains("://") || target.exists() && (anchor.is_empty() || has_anchor())
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let pages = [("", false), ("docs", true), ("journal", true)]
        .map(|(name, is_recursive)| list_pages(&Path::new(REPOSITORY).join(name), is_recursive));
    let mut broken_links = Vec::new();
    for page in pages.concat() {
        let text = std::fs::read_to_string(&page).unwrap();
        for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !is_link_valid(&page, &dest_url)
            {
                broken_links.push(format!("{}: {dest_url}", page.display()));
            }
        }
    }
    assert!(broken_links.is_empty(), "{broken_links:#?}");
}

#[test]
#[ignore = "needs curl and jq"]
fn the_tutorial_s_commands_lead_to_an_alert_and_a_block() {
    let blocks = include_str!("../../docs/tutorial.md")
        .split("```bash\n")
        .skip(1);
    let script = String::from_iter(blocks.filter_map(|block| block.split("```").next()));
    let directory = tempfile::tempdir().unwrap();
    let binary_directory = Path::new(EXECUTABLE).parent().unwrap().display();
    let run_script = |script: &str| {
        let mut command = Command::new("timeout");
        command
            .args(["90", "bash", "-euo", "pipefail", "-c", script])
            .current_dir(&directory);
        command.env(
            "PATH",
            format!("{binary_directory}:{}", std::env::var("PATH").unwrap()),
        );
        command.output().unwrap()
    };
    let output = run_script(&script);
    run_script("hmesh cluster down --dir fleet");
    let stdout = expect_success(output);
    assert!(
        stdout.contains("\n203.0.113.9\n") && stdout.contains("warnings: 0"),
        "{stdout}"
    );
}

#[test]
fn the_documented_responding_rule_keeps_a_vessel_s_private_addresses_in_its_site() {
    let page = include_str!("../../docs/responding.md");
    let (_, text) = page.split_once("rules/respond.yml <<'EOF'\n").unwrap();
    let mut sources = hmesh_rules::get_builtin_sources("builtin").unwrap();
    sources.push(hmesh_rules::RuleSource {
        path: "respond.yml".to_owned(),
        text: text.split_once("\nEOF").unwrap().0.to_owned(),
    });
    let pack = hmesh_rules::RulePack::compile(&sources).unwrap();
    let get_site_local = |name: &str| {
        let mut correlations = pack.correlations().iter();
        &correlations
            .find(|rule| rule.name == name)
            .unwrap()
            .site_local
    };
    assert_eq!(
        get_site_local("ten_failed_logins"),
        get_site_local("ip_risk")
    );
}
