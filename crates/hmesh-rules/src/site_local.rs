//! The `site-local` predicate of a correlation, which says whether an entity is scoped to a site.

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::error::LineError;
use crate::expression::{Expression, Literal, Predicate};
use crate::matcher::{MatchState, Matcher};
use crate::sigma::lists::Lists;
use crate::sigma::modifiers::parse_entry;
use crate::sigma::yaml::{Node, Value};

/// The fields that name the acknowledging node's site.
pub(crate) const SITE_FIELDS: [&str; 2] = ["hmesh.site", "hmesh.uplink"];
/// The most bytes of values in one predicate. Every verdict of the rule carries them.
const MAX_VALUE_BYTES: usize = 16 << 10;

/// Sigma selections over a correlation's `group-by` names, `hmesh.site` and `hmesh.uplink`.
///
/// It is serialized as the text of the selections, with lists expanded. It is compiled on first
/// use, so decoding a verdict compiles nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SiteLocal {
    /// The predicate holds if all entries of one selection do.
    selections: Vec<Vec<Entry>>,
    #[serde(skip)]
    matcher: Arc<OnceLock<Matcher>>,
    /// The sorted result of [`list_range_starts`].
    #[serde(skip)]
    range_starts: Arc<OnceLock<Option<Vec<u32>>>>,
}

/// One `field|modifier: values` entry. It is part of signed verdicts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    key: String,
    /// Each value's text, and whether it was unquoted and so may be a number.
    values: Vec<(String, bool)>,
}

impl PartialEq for SiteLocal {
    fn eq(&self, other: &Self) -> bool {
        self.selections == other.selections
    }
}

/// Appends the IPv4 addresses at which the result of `expression` can differ from that of the address
/// before. Returns `None` if it tests a `group-by` field with anything but networks.
fn list_range_starts(expression: &Expression, starts: &mut Vec<u32>) -> Option<()> {
    let atom = match expression {
        Expression::And(operands) | Expression::Or(operands) => {
            return (operands.iter()).try_for_each(|operand| list_range_starts(operand, starts));
        }
        Expression::Not(operand) => return list_range_starts(operand, starts),
        Expression::Atom(atom) => atom,
    };
    let is_site_field = SITE_FIELDS.contains(&atom.field.as_ref()?.name.as_str());
    match &*atom.predicate {
        Predicate::FieldReference { .. } => None,
        _ if is_site_field => Some(()),
        Predicate::AnyLiteral(literals) => literals.iter().try_for_each(|literal| {
            if let Literal::Network(IpNet::V4(network)) = literal {
                starts.push(network.network().to_bits());
                starts.extend(network.broadcast().to_bits().checked_add(1));
            }
            matches!(literal, Literal::Network(_)).then_some(())
        }),
        _ => None,
    }
}

impl SiteLocal {
    /// Returns one of a few addresses for which the predicate has, in every site, the result that it has
    /// for `address`, as the value of the only `group-by` field `name`. Returns `None` if it knows none.
    #[inline]
    pub fn find_equivalent_address(&self, name: &str, address: Ipv4Addr) -> Option<Ipv4Addr> {
        let starts = self.range_starts.get_or_init(|| {
            let mut starts = vec![0];
            list_range_starts(&self.build_expression(0).ok()?, &mut starts)?;
            starts.sort_unstable();
            Some(starts)
        });
        let starts = starts.as_ref().filter(|_| !SITE_FIELDS.contains(&name))?;
        let count = starts.partition_point(|start| *start <= address.to_bits());
        Some(starts[count - 1].into())
    }

    /// Returns whether an entity is site-local. `fields` has the names and canonical values of its
    /// `group-by` fields, `hmesh.site` and `hmesh.uplink`. A deserialized predicate that is not
    /// valid Sigma matches nothing.
    pub fn matches(&self, fields: &[(&str, &str)]) -> bool {
        thread_local!(static STATE: RefCell<MatchState> = RefCell::default());
        let matcher = (self.matcher)
            .get_or_init(|| Matcher::compile(self.build_expression(0).ok().as_slice()));
        STATE.with_borrow_mut(|state| !matcher.match_event(fields, state).is_empty())
    }

    /// Returns a field that the predicate tests, but that is no site field and not in `group_by`.
    pub(crate) fn find_unavailable_field(&self, group_by: &[String]) -> Option<&str> {
        (self.selections.iter().flatten())
            .filter_map(|entry| entry.key.split('|').next())
            .find(|field| {
                !SITE_FIELDS.contains(field) && !group_by.iter().any(|name| name == field)
            })
    }

    /// Errors point at `line`.
    fn build_expression(&self, line: usize) -> Result<Expression, LineError> {
        let build_operand = |entry: &Entry| {
            let elements = entry.values.iter().cloned().map(|(text, is_plain)| Node {
                line,
                value: Value::Scalar { text, is_plain },
            });
            let value = Value::Sequence(elements.collect());
            parse_entry(&entry.key, &Node { line, value })
        };
        let mut alternatives = Vec::new();
        for entries in &self.selections {
            let operands: Result<Vec<_>, _> = entries.iter().map(build_operand).collect();
            alternatives.push(Expression::all_of(operands?));
        }
        Ok(Expression::any_of(alternatives))
    }

    /// Parses the value of a `site-local` key.
    pub(crate) fn parse(node: &Node, lists: &Lists) -> Result<Self, LineError> {
        let mut selections = Vec::new();
        for selection in node.as_list() {
            let mut entries = Vec::new();
            for (key, values) in selection.as_mapping("site-local")? {
                let values = lists.expand_entry(key, values)?;
                let values = values.as_list().iter().map(|value| {
                    let is_plain = matches!(value.value, Value::Scalar { is_plain: true, .. });
                    Ok((value.as_text(key)?.to_owned(), is_plain))
                });
                entries.push(Entry {
                    key: key.clone(),
                    values: values.collect::<Result<_, _>>()?,
                });
            }
            if entries.is_empty() {
                return Err(selection.build_error("a selection in `site-local` has no fields"));
            }
            selections.push(entries);
        }
        let values = selections.iter().flatten().flat_map(|entry| &entry.values);
        let value_bytes: usize = values.map(|(text, _)| text.len()).sum();
        if value_bytes > MAX_VALUE_BYTES {
            return Err(node.build_error(format!(
                "`site-local` has {value_bytes} bytes of values; the limit is {MAX_VALUE_BYTES}"
            )));
        }
        let site_local = Self {
            selections,
            matcher: Arc::default(),
            range_starts: Arc::default(),
        };
        site_local.build_expression(node.line)?;
        Ok(site_local)
    }
}
