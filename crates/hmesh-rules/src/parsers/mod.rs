//! The files `parsers/*.yml` of a pack, and the built-in parsers, which have the same form.
//!
//! The built-in parsers belong to the release and to no pack. So every pack has them, and the
//! built-in pack stays readable for a vessel that runs release 0.2.

mod definition;
mod samples;

use std::sync::{Arc, LazyLock};

use hmesh_event::{MAX_SELECTOR_COUNT, PackParser, ParserSet};

use crate::sigma::yaml::{Node, parse_documents};
use crate::{RuleError, get_builtin_sources};

/// The built-in parsers have the other selectors of a set.
const MAX_PACK_SELECTOR_COUNT: usize = MAX_SELECTOR_COUNT - 32;

/// Returns whether the document `root` of the file `path` is a parser. A pack of release 0.2 may have
/// rules in that directory.
pub(crate) fn is_parser_document(path: &str, root: &Node) -> bool {
    let is_rule = ["detection", "filter", "correlation"].map(|key| root.get(key).is_some());
    path.starts_with("parsers/") && !is_rule.contains(&true)
}

/// Returns the parsers of a pack that defines none.
pub fn get_builtin_parsers() -> Arc<ParserSet> {
    static PARSERS: LazyLock<Arc<ParserSet>> = LazyLock::new(|| {
        let sources = get_builtin_sources("builtin-parsers").expect("the parsers are compiled in");
        let roots = (sources.iter())
            .flat_map(|source| parse_documents(&source.text).expect("the YAML is valid").0);
        let parsers = roots.map(|root| definition::parse_parser(&root, false).map(Arc::new));
        let parsers = parsers.collect::<Result<_, _>>();
        Arc::new(ParserSet::new(parsers.expect("the parsers are valid")))
    });
    PARSERS.clone()
}

/// The parsers that a pack defines.
#[derive(Debug, Default)]
pub(crate) struct PackParsers {
    pub own_count: usize,
    /// Those, and then the built-in ones that they do not replace. `None` if the pack has none.
    set: Option<Arc<ParserSet>>,
}

impl PackParsers {
    /// Loads the parser `documents`, each with its path. Adds an error to `errors` for each refused
    /// parser, and to `sample_errors` for each sample that does not give its expected fields.
    pub fn load(
        documents: &[(&String, Node)],
        errors: &mut Vec<RuleError>,
        sample_errors: &mut Vec<RuleError>,
    ) -> Self {
        let (mut parsers, mut loaded) = (Vec::<Arc<PackParser>>::new(), Vec::new());
        let mut selector_count = 0;
        for (path, root) in documents {
            let result = definition::parse_parser(root, true).and_then(|parser| {
                selector_count += parser.selectors.len().max(1);
                let reason = if parsers.iter().any(|other| other.name == parser.name) {
                    format!("duplicate parser `{}`", parser.name)
                } else if selector_count > MAX_PACK_SELECTOR_COUNT {
                    format!("a pack may have {MAX_PACK_SELECTOR_COUNT} parsers; each item of a `select` list counts as one")
                } else {
                    return Ok(parser);
                };
                Err(root.build_error(reason))
            });
            match result {
                Ok(parser) => {
                    parsers.push(Arc::new(parser));
                    loaded.push((path, root));
                }
                Err(error) => errors.push(error.into_rule_error(path, None)),
            }
        }
        let own_count = parsers.len();
        if own_count == 0 {
            return Self::default();
        }
        for builtin in get_builtin_parsers().get_parsers() {
            if parsers.iter().all(|parser| parser.name != builtin.name) {
                parsers.push(builtin.clone());
            }
        }
        let set = Arc::new(ParserSet::new(parsers));
        for (parser, (path, root)) in set.get_parsers().iter().zip(loaded) {
            let failures = samples::check_samples(&set, parser, root).into_iter();
            sample_errors.extend(failures.map(|error| error.into_rule_error(path, None)));
        }
        Self {
            own_count,
            set: Some(set),
        }
    }

    pub fn get_set(&self) -> Arc<ParserSet> {
        self.set.clone().unwrap_or_else(get_builtin_parsers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_builtin_selectors_fit_beside_those_of_a_full_pack() {
        let set = get_builtin_parsers();
        let counts = set
            .get_parsers()
            .iter()
            .map(|parser| parser.selectors.len());
        assert!(counts.sum::<usize>() + MAX_PACK_SELECTOR_COUNT <= MAX_SELECTOR_COUNT);
    }
}
