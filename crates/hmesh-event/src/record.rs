//! The reusable buffers behind an event.

use crate::{Field, ValueKind};

#[derive(Default)]
pub(crate) struct Record {
    pub line: String,
    pub is_json: bool,
    text: String,
    entries: Vec<(usize, usize, usize, ValueKind, u32)>,
}

impl Record {
    pub fn reset(&mut self, line: &str) {
        self.line.clear();
        self.line.push_str(line);
        self.text.clear();
        self.entries.clear();
    }

    pub fn push(&mut self, name: &str, value: &str, kind: ValueKind, array_path: u32) {
        let start = self.text.len();
        self.text.push_str(name);
        self.text.push_str(value);
        self.entries
            .push((start, start + name.len(), self.text.len(), kind, array_path));
    }

    pub fn get_field_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_array_path(&self, index: usize) -> u32 {
        self.entries[index].4
    }

    pub fn get_field(&self, index: usize) -> Field<'_> {
        let (start, middle, end, kind, _) = self.entries[index];
        Field {
            name: &self.text[start..middle],
            value: &self.text[middle..end],
            kind,
        }
    }
}
