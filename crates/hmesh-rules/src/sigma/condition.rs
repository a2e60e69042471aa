//! The `condition` of a detection rule or filter. Precedence rises from `or` to `and` to `not`.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::str::SplitWhitespace;

use crate::expression::Expression;
use crate::pattern::Pattern;

const MAX_DEPTH: usize = 64;
/// The most comparisons in one rule. A list of plain values is one comparison.
const MAX_ATOMS: usize = 100_000;

/// Parses `text`, and adds the size of the result to `atom_count`. Error messages call the elements
/// of `selections` by `operand_noun`.
pub(crate) fn parse_condition(
    text: &str,
    selections: &BTreeMap<&str, Expression>,
    operand_noun: &str,
    atom_count: &mut usize,
) -> Result<Expression, String> {
    if text.contains('|') {
        return Err(
            "Sigma 2 has no aggregation (`|`) in a condition; use a correlation rule".into(),
        );
    }
    let spaced_text = text.replace('(', " ( ").replace(')', " ) ");
    let mut parser = Parser {
        tokens: spaced_text.split_whitespace().peekable(),
        selections,
        operand_noun,
        atom_count,
    };
    let expression = parser.parse_disjunction(0)?;
    match parser.tokens.next() {
        Some(token) => Err(format!("unexpected `{token}` in the condition")),
        None => Ok(expression),
    }
}

struct Parser<'a> {
    tokens: Peekable<SplitWhitespace<'a>>,
    selections: &'a BTreeMap<&'a str, Expression>,
    operand_noun: &'a str,
    atom_count: &'a mut usize,
}

impl<'a> Parser<'a> {
    fn consume_keyword(&mut self, keyword: &str) -> bool {
        self.tokens
            .next_if(|token| token.eq_ignore_ascii_case(keyword))
            .is_some()
    }

    fn require_token(&mut self) -> Result<&'a str, String> {
        self.tokens.next().ok_or_else(|| {
            format!(
                "the condition ends where a {} is expected",
                self.operand_noun
            )
        })
    }

    fn parse_disjunction(&mut self, depth: usize) -> Result<Expression, String> {
        let mut operands = vec![self.parse_conjunction(depth)?];
        while self.consume_keyword("or") {
            operands.push(self.parse_conjunction(depth)?);
        }
        Ok(Expression::any_of(operands))
    }

    fn parse_conjunction(&mut self, depth: usize) -> Result<Expression, String> {
        let mut operands = vec![self.parse_operand(depth)?];
        while self.consume_keyword("and") {
            operands.push(self.parse_operand(depth)?);
        }
        Ok(Expression::all_of(operands))
    }

    fn parse_operand(&mut self, depth: usize) -> Result<Expression, String> {
        if depth > MAX_DEPTH {
            return Err(format!(
                "the condition is nested over {MAX_DEPTH} levels deep"
            ));
        }
        if self.consume_keyword("not") {
            return Ok(!self.parse_operand(depth + 1)?);
        }
        if self.consume_keyword("(") {
            let expression = self.parse_disjunction(depth + 1)?;
            return self
                .consume_keyword(")")
                .then_some(expression)
                .ok_or_else(|| "the condition lacks a `)`".into());
        }
        let token = self.require_token()?;
        if !self.consume_keyword("of") {
            return self.copy_selection(token);
        }
        let operands = self.parse_selection_pattern()?;
        match token.to_ascii_lowercase().as_str() {
            "1" | "any" => Ok(Expression::any_of(operands)),
            "all" => Ok(Expression::all_of(operands)),
            _ => Err(format!(
                "Sigma has `1 of` and `all of`, but no `{token} of`"
            )),
        }
    }

    fn parse_selection_pattern(&mut self) -> Result<Vec<Expression>, String> {
        let token = self.require_token()?;
        let pattern = Pattern::parse(token);
        let names = self.selections.keys().filter(|name| match token {
            "them" => !name.starts_with('_'),
            _ => pattern.matches(name, true),
        });
        let operands = names
            .map(|name| self.copy_selection(name))
            .collect::<Result<Vec<_>, _>>()?;
        if operands.is_empty() {
            return Err(format!(
                "`{token}` in the condition matches no {}",
                self.operand_noun
            ));
        }
        Ok(operands)
    }

    fn copy_selection(&mut self, name: &str) -> Result<Expression, String> {
        let selection = self
            .selections
            .get(name)
            .ok_or_else(|| format!("`{name}` in the condition is not a {}", self.operand_noun))?;
        *self.atom_count += selection.collect_atoms().len();
        if *self.atom_count > MAX_ATOMS {
            return Err(format!(
                "the condition expands to over {MAX_ATOMS} comparisons"
            ));
        }
        Ok(selection.clone())
    }
}
