//! The options by which `parse` and `rules test` declare what an input's settings do.

use std::path::Path;
use std::sync::Arc;

use hmesh_event::{DeclaredHost, Format, FormatTable, ParserSet, SourceSettings};

/// The `format` and `formats` of an input.
#[derive(clap::Args)]
pub struct FormatArguments {
    /// The format of every line, such as web_access, cef, json or parser:NAME
    #[arg(long, default_value_t)]
    format: Format,
    /// The format of one syslog tag, or of the files that match a pattern. May be repeated
    #[arg(long, value_name = "TAG_OR_PATH=FORMAT", value_parser = parse_entry)]
    formats: Vec<(String, Format)>,
}

fn parse_entry(text: &str) -> anyhow::Result<(String, Format)> {
    let Some((key, format)) = text.rsplit_once('=') else {
        anyhow::bail!("expected TAG_OR_PATH=FORMAT");
    };
    FormatTable::try_from(std::collections::BTreeMap::from([(
        key.into(),
        Format::Auto,
    )]))?;
    Ok((key.into(), format.parse()?))
}

impl FormatArguments {
    /// Fails if a declared format names a parser that `parsers` lacks.
    pub fn check_parser_names(&self, parsers: &ParserSet) -> anyhow::Result<()> {
        for format in (self.formats.iter().map(|(_, format)| format)).chain([&self.format]) {
            if let Format::Parser(name) = format
                && parsers.find_parser(name.as_str()).is_none()
            {
                let names = parsers.get_parsers().iter().map(|parser| &*parser.name);
                let names = Vec::from_iter(names).join(", ");
                anyhow::bail!("unknown format `{format}`; the parsers are {names}");
            }
        }
        Ok(())
    }

    /// Returns the settings of a file input that reads only `path`, and declares `host`.
    pub fn build_settings(&self, path: &Path, host: Option<DeclaredHost>) -> Arc<SourceSettings> {
        let formats = std::collections::BTreeMap::from_iter(self.formats.iter().cloned());
        let settings = SourceSettings {
            host,
            format: self.format,
            formats: formats.try_into().expect("each pattern has been compiled"),
            is_single_file: true,
            ..SourceSettings::default()
        };
        Arc::new(settings.for_file(path))
    }
}
