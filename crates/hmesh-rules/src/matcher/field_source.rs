//! What the matcher reads fields from: an event, or the values of an entity.

use hmesh_event::{Event, ValueKind};

/// A flat list of named values, in which a name may repeat.
pub(crate) trait FieldSource {
    fn get_field_count(&self) -> usize;

    /// Returns the name of each entry, and whether it is null.
    fn list_names(&self) -> impl Iterator<Item = (&str, bool)>;

    /// Returns `None` for a null.
    fn get_value(&self, index: usize) -> Option<&str>;

    fn get_time_ms(&self) -> Option<i64>;
}

impl FieldSource for Event<'_> {
    #[inline]
    fn get_field_count(&self) -> usize {
        self.fields().len()
    }

    #[inline]
    fn list_names(&self) -> impl Iterator<Item = (&str, bool)> {
        (self.fields()).map(|field| (field.name, field.kind == ValueKind::Null))
    }

    #[inline]
    fn get_value(&self, index: usize) -> Option<&str> {
        let field = self.get_field(index);
        (field.kind != ValueKind::Null).then_some(field.value)
    }

    fn get_time_ms(&self) -> Option<i64> {
        self.time_ms
    }
}

impl FieldSource for [(&str, &str)] {
    fn get_field_count(&self) -> usize {
        self.len()
    }

    fn list_names(&self) -> impl Iterator<Item = (&str, bool)> {
        self.iter().map(|(name, _)| (*name, false))
    }

    fn get_value(&self, index: usize) -> Option<&str> {
        Some(self[index].1)
    }

    fn get_time_ms(&self) -> Option<i64> {
        None
    }
}
