//! The links between the repository's Markdown pages.

use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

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
