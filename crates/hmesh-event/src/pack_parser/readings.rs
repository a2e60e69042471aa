//! Compares two readings of one line, by two patterns of a list or by two cases.
//!
//! A client's text can make a line match an earlier pattern than the one that describes it. The two then
//! take one value from different parts of the line. A more general pattern takes it from the same part.

/// A named group and its text. That is empty if the pattern has two readings of it.
pub(super) type Binding<'a> = (&'a str, &'a str);

/// Returns whether `left` and `right` are slices with a common byte.
pub(super) fn have_overlap(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|text| text.as_bytes().as_ptr_range());
    left.start.max(right.start) < left.end.min(right.end)
}

/// If `own` and `rival` take a value from different parts of the line, clears each value of `own` on
/// which they differ. `is_same_value` says whether a group of `own` and one of `rival` supply one value.
pub(super) fn clear_contested_values<'a>(
    own: &mut [Binding<'a>],
    rival: &[Binding<'a>],
    is_same_value: impl Fn(&str, &str) -> bool,
) {
    let is_contested = |(name, value): &Binding<'a>, agrees: fn(&str, &str) -> bool| {
        let mut others = (rival.iter().filter(|(other, _)| is_same_value(name, other))).peekable();
        !value.is_empty()
            && others.peek().is_some()
            && others.all(|(_, other)| other != value && !agrees(value, other))
    };
    if own
        .iter()
        .any(|binding| is_contested(binding, have_overlap))
    {
        for binding in own {
            if is_contested(binding, |_, _| false) {
                binding.1 = "";
            }
        }
    }
}
