//! Builds facts from rule text and JSON, and drives an engine.

use std::collections::BTreeMap;
use std::sync::Arc;

use hmesh_correlate::*;
use hmesh_event::{DeclaredHost, Parser, ParserOptions, SourceSettings};

/// 2027-01-08T00:00:00Z.
pub const START_MS: i64 = 1_799_366_400_000;

/// Compiles `correlations` with the detection rules `a`, `b` and `c`, which match if the field
/// `kind` contains that letter.
pub fn try_compile_rules(correlations: &str) -> Result<Arc<RuleSet>, RuleSetError> {
    let detections = ["a", "b", "c"].map(|name| {
        format!("---\ntitle: {name}\nname: {name}\nlogsource: {{product: test}}\ndetection: {{selection: {{kind|contains: {name}}}, condition: selection}}\n")
    });
    let source = RuleSource {
        path: "rules.yml".into(),
        text: format!("{correlations}\n{}", detections.concat()),
    };
    RuleSet::compile(&[source]).map(Arc::new)
}

pub fn format_rule(name: &str, correlation: &str) -> String {
    format!("---\ntitle: {name}\nname: {name}\ncorrelation: {{{correlation}}}\n")
}

pub fn get_site_name(node: u64) -> &'static str {
    if node < 3 { "north" } else { "south" }
}

/// Stands for the origins: extracts contributions, and gives them log positions.
pub struct Origins {
    parser: Parser,
    extractor: Extractor,
    sequence: u64,
}

impl Origins {
    pub fn new(rules: &Arc<RuleSet>) -> Self {
        Self {
            parser: Parser::new(ParserOptions::default()),
            extractor: Extractor::new(rules.clone()),
            sequence: 0,
        }
    }

    /// Declares `host` for the next events.
    pub fn declare_host(&mut self, host: Option<DeclaredHost>) {
        self.parser.set_settings(Arc::new(SourceSettings {
            host,
            ..SourceSettings::default()
        }));
    }

    /// Returns the facts of the event with the JSON members `fields` when `node` acknowledges it.
    pub fn acknowledge_event(&mut self, node: u64, time_ms: i64, fields: &str) -> Vec<Fact> {
        let line = format!(r#"{{"@timestamp":{time_ms},{fields}}}"#);
        let event = self
            .parser
            .parse_line(line.as_bytes(), START_MS)
            .unwrap()
            .unwrap();
        assert_eq!(event.time_ms, Some(time_ms));
        let mut contributions = Vec::new();
        self.extractor.set_site(get_site_name(node), false);
        self.extractor
            .extract_contributions(&event, &mut contributions);
        let build_fact = |contribution| {
            self.sequence += 1;
            Fact {
                contribution,
                source: Source {
                    site: 1 + u32::from(get_site_name(node) == "south"),
                    node,
                    log: node,
                    sequence: self.sequence,
                },
            }
        };
        contributions.into_iter().map(build_fact).collect()
    }
}

pub fn create_engine(rules: &Arc<RuleSet>, facts: &[Fact]) -> Engine {
    let mut engine = Engine::new(rules.clone(), Box::new(MemoryIndex::default()));
    facts.iter().for_each(|fact| engine.insert(fact.clone()));
    engine
}

/// Evaluates all candidates, marks the proven ones as decided, and returns the findings other than
/// `Absent`.
pub fn collect_findings(
    engine: &mut Engine,
    is_visible: &dyn Fn(&Source) -> bool,
) -> BTreeMap<Episode, Finding> {
    let mut findings = BTreeMap::new();
    loop {
        while let Some(episode) = engine.poll_candidate() {
            let finding = engine.find_witness(&episode, is_visible);
            if matches!(finding, Finding::Found(_)) {
                engine.mark_decided(&episode);
            }
            findings.insert(episode, finding);
        }
        if !engine.has_work() {
            findings.retain(|_, finding| *finding != Finding::Absent);
            return findings;
        }
        engine.run_work();
    }
}

pub fn collect_witnesses(engine: &mut Engine) -> BTreeMap<Episode, Witness> {
    let get_witness = |(episode, finding)| match finding {
        Finding::Found(witness) => (episode, witness),
        finding => panic!("{finding:?} although every fact is visible"),
    };
    collect_findings(engine, &|_| true)
        .into_iter()
        .map(get_witness)
        .collect()
}

/// Compiles one correlation called `main` from the content of its `correlation` map.
pub fn compile_rule(correlation: &str) -> Arc<RuleSet> {
    try_compile_rules(&format_rule("main", correlation)).unwrap()
}
