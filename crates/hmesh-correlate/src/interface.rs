//! Signatures that the implementation replaces in the next commit.
#![allow(missing_docs, unused_variables)]
use crate::*;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleSource {
    pub path: String,
    pub text: String,
}
#[derive(Debug, thiserror::Error)]
#[error("rules refused")]
pub struct RuleSetError;
#[derive(Debug, thiserror::Error)]
#[error("bad key")]
pub struct KeyError;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {}
impl Rule {
    pub fn id(&self) -> RuleId {
        todo!()
    }
    pub fn name(&self) -> &str {
        todo!()
    }
    pub fn title(&self) -> &str {
        todo!()
    }
    pub fn level(&self) -> &str {
        todo!()
    }
    pub fn tags(&self) -> &[String] {
        todo!()
    }
    pub fn threshold(&self) -> f64 {
        todo!()
    }
    pub fn timespan_ms(&self) -> i64 {
        todo!()
    }
    pub fn half_life_ms(&self) -> Option<i64> {
        todo!()
    }
    pub fn type_name(&self) -> &'static str {
        todo!()
    }
    pub fn horizon_ms(&self) -> i64 {
        todo!()
    }
    pub fn group_by(&self) -> &[String] {
        todo!()
    }
    pub fn get_digest(&self) -> [u8; 32] {
        todo!()
    }
    pub fn get_episode(&self, key: &Key, time_ms: i64) -> Episode {
        todo!()
    }
    pub fn get_significance(&self, contribution: &Contribution) -> f64 {
        todo!()
    }
    pub fn evaluate_at(&self, key: &Key, time_ms: i64, facts: &[Fact]) -> Option<f64> {
        todo!()
    }
    pub fn describe_entity(&self, key: &Key) -> Vec<(String, String)> {
        todo!()
    }
    pub fn describe_contribution(&self, contribution: &Contribution) -> (String, f64) {
        todo!()
    }
    pub fn build_key(&self, values: &[&str]) -> Result<Key, KeyError> {
        todo!()
    }
}
#[derive(Default)]
pub struct RuleSet {}
impl RuleSet {
    pub fn compile(sources: &[RuleSource]) -> Result<RuleSet, RuleSetError> {
        todo!()
    }
    pub fn rules(&self) -> &[Arc<Rule>] {
        todo!()
    }
    pub fn sources(&self) -> &[RuleSource] {
        todo!()
    }
    pub fn get_rule(&self, id: RuleId) -> Option<&Arc<Rule>> {
        todo!()
    }
    pub fn find_rule(&self, name: &str) -> Option<&Arc<Rule>> {
        todo!()
    }
    pub fn version(&self) -> u64 {
        todo!()
    }
}
pub trait EvidenceIndex: Send {}
#[derive(Default)]
pub struct MemoryIndex {}
impl EvidenceIndex for MemoryIndex {}
#[derive(Clone, Debug, Default)]
pub struct ScanQuery {
    pub partitions: Vec<u16>,
    pub ranges: Vec<(RuleId, Range<i64>)>,
}
#[derive(Clone, Debug, Default)]
pub struct ScanCursor {}
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub inserted_facts: u64,
    pub candidates: u64,
    pub partial_loads: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}
pub struct Engine {}
impl Engine {
    pub fn new(rules: Arc<RuleSet>, index: Box<dyn EvidenceIndex>) -> Engine {
        todo!()
    }
    pub fn set_rules(&mut self, rules: Arc<RuleSet>) {
        todo!()
    }
    pub fn insert(&mut self, fact: Fact) {
        todo!()
    }
    pub fn poll_candidate(&mut self) -> Option<Episode> {
        todo!()
    }
    pub fn find_witness(
        &mut self,
        episode: &Episode,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Finding {
        todo!()
    }
    pub fn mark_decided(&mut self, episode: &Episode) {
        todo!()
    }
    pub fn reopen(&mut self, episode: &Episode) {
        todo!()
    }
    pub fn retract(&mut self, fact: &Fact) {
        todo!()
    }
    pub fn get_score(
        &mut self,
        key: &Key,
        at_ms: i64,
        is_visible: &dyn Fn(&Source) -> bool,
    ) -> Score {
        todo!()
    }
    pub fn load_facts(&mut self, key: &Key, times: Range<i64>, limit: usize) -> Vec<Fact> {
        todo!()
    }
    pub fn scan(
        &mut self,
        query: &ScanQuery,
        cursor: &mut ScanCursor,
        limit: usize,
    ) -> Option<Vec<Fact>> {
        todo!()
    }
    pub fn has_work(&self) -> bool {
        todo!()
    }
    pub fn run_work(&mut self) {
        todo!()
    }
    pub fn commit(&mut self, checkpoint: Vec<u8>) {
        todo!()
    }
    pub fn get_checkpoint(&self) -> Option<Vec<u8>> {
        todo!()
    }
    pub fn is_damaged(&self) -> bool {
        todo!()
    }
    pub fn clear(&mut self) {
        todo!()
    }
    pub fn expire(&mut self, before_ms: i64) {
        todo!()
    }
    pub fn get_statistics(&self) -> Statistics {
        todo!()
    }
}
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Publish,
    PublishFlood,
    Withhold,
}
pub struct Thinner {}
impl Thinner {
    pub fn new(rules: Arc<RuleSet>) -> Thinner {
        todo!()
    }
    pub fn offer(&mut self, contribution: &Contribution, now_ms: i64) -> Admission {
        todo!()
    }
    pub fn poll_release(&mut self, now_ms: i64) -> Vec<Contribution> {
        todo!()
    }
    pub fn release_all(&mut self) -> Vec<Contribution> {
        todo!()
    }
}
