//! A cache of the JSON layouts that a stream has used.
//!
//! A line's *layout* is its text without the scalar values: a sequence of *gaps* such as
//! `},"source":{"ip":`. A log has few layouts, so they are kept in a trie of gaps. A line that
//! consists of a path's gaps with valid scalars between them is valid JSON with that path's field
//! names, and its keys need no parsing.

use std::cell::{Cell, OnceCell};

/// These limits bound the memory of a stream whose keys never repeat to about 600 KiB.
const MAX_NODE_COUNT: usize = 1024;
const MAX_NODE_BYTES: usize = 512;
const MAX_SIBLING_COUNT: usize = 32;
/// The cache is cleared after this many layouts did not fit, so that it follows a changing stream.
const MAX_OVERFLOW_COUNT: usize = 1024;

/// The head of a list of alternative gaps. The trie only grows while events borrow names from it.
#[derive(Default)]
pub(super) struct Link(OnceCell<Box<Node>>);

pub(super) struct Node {
    pub gap: Box<str>,
    /// The name and array path of the value after the gap, or `None` if the line ends there.
    pub field: Option<(Box<str>, u32)>,
    pub children: Link,
    sibling: Link,
}

impl Link {
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &Node> {
        std::iter::successors(self.0.get(), |node| node.sibling.0.get()).map(Box::as_ref)
    }
}

#[derive(Default)]
pub(crate) struct LayoutCache {
    pub(super) root: Link,
    node_count: Cell<usize>,
    overflow_count: Cell<usize>,
}

impl LayoutCache {
    /// Finds or adds `gap` in the list `link`, and returns its children, or `None` if it does not fit.
    pub(super) fn insert_gap<'a>(
        &self,
        mut link: &'a Link,
        gap: &str,
        field: Option<(&str, u32)>,
    ) -> Option<&'a Link> {
        let byte_count = gap.len() + field.map_or(0, |(name, _)| name.len());
        for _ in 0..MAX_SIBLING_COUNT {
            match link.0.get() {
                Some(node) if *node.gap == *gap => return Some(&node.children),
                Some(node) => link = &node.sibling,
                None if byte_count > MAX_NODE_BYTES || self.node_count.get() == MAX_NODE_COUNT => {
                    break;
                }
                None => {
                    self.node_count.update(|count| count + 1);
                    let field = field.map(|(name, array_path)| (name.into(), array_path));
                    let node = Node {
                        gap: gap.into(),
                        field,
                        children: Link::default(),
                        sibling: Link::default(),
                    };
                    return Some(&link.0.get_or_init(|| Box::new(node)).children);
                }
            }
        }
        self.overflow_count.update(|count| count + 1);
        None
    }

    pub fn clear_if_stale(&mut self) {
        if self.overflow_count.get() >= MAX_OVERFLOW_COUNT {
            *self = Self::default();
        }
    }
}
