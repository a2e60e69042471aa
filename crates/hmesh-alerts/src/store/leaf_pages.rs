//! Reads rows directly from the leaf pages of a database whose B-trees are damaged, following
//! <https://www.sqlite.org/fileformat2.html>. Only values with their own checksum can be trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::page_checksums::{CHECKSUM_BYTES, PAGE_BYTES};

const USABLE_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;
const MAX_LOCAL_BYTES: usize = USABLE_BYTES - 35;
const MIN_LOCAL_BYTES: usize = (USABLE_BYTES - 12) * 32 / 255 - 23;
const TABLE_LEAF_TYPE: u8 = 13;
const FIRST_FREELIST_TRUNK_OFFSET: usize = 32;

/// The rows of a database whose second column is text, which only `alerts`, `findings` and `annotations` have
/// with their number of columns.
pub struct LeafPages {
    file: File,
    page_count: u64,
    /// The page number and cell index of each row, by column count and rowid.
    locations: BTreeMap<(usize, i64), (u64, usize)>,
}

struct Cell<'a> {
    row_id: i64,
    record_bytes: usize,
    /// The start of the record.
    local: &'a [u8],
    first_overflow_page: u64,
}

/// Returns the big-endian number of `length` bytes at `offset`.
fn read_number(bytes: &[u8], offset: usize, length: usize) -> Option<u64> {
    let bytes = bytes.get(offset..offset + length)?;
    Some((bytes.iter()).fold(0, |number, byte| number << 8 | u64::from(*byte)))
}

/// Consumes a varint of up to 56 bits. The store has no larger size or rowid.
fn read_varint(bytes: &mut &[u8]) -> Option<usize> {
    let length = 1 + bytes.iter().take(8).position(|byte| *byte < 0x80)?;
    let digits = bytes.split_off(..length)?;
    Some((digits.iter()).fold(0, |number, byte| number << 7 | usize::from(byte & 0x7f)))
}

fn parse_cell(page: &[u8], index: usize) -> Option<Cell<'_>> {
    let mut bytes = page.get(read_number(page, 8 + 2 * index, 2)? as usize..)?;
    let (record_bytes, row_id) = (read_varint(&mut bytes)?, read_varint(&mut bytes)? as i64);
    let (local_bytes, first_overflow_page) = if record_bytes <= MAX_LOCAL_BYTES {
        (record_bytes, 0)
    } else {
        let local_bytes = MIN_LOCAL_BYTES + (record_bytes - MIN_LOCAL_BYTES) % (USABLE_BYTES - 4);
        let local_bytes = match local_bytes <= MAX_LOCAL_BYTES {
            true => local_bytes,
            false => MIN_LOCAL_BYTES,
        };
        (local_bytes, read_number(bytes, local_bytes, 4)?)
    };
    Some(Cell {
        row_id,
        record_bytes,
        local: bytes.get(..local_bytes)?,
        first_overflow_page,
    })
}

/// Returns the serial type of each column of `record`, and the bytes after its header.
fn parse_header(record: &[u8]) -> Option<(Vec<usize>, &[u8])> {
    let (mut header, body) = record.split_at_checked(read_varint(&mut { record })?)?;
    read_varint(&mut header)?;
    let serial_types = std::iter::from_fn(|| read_varint(&mut header)).collect();
    Some((serial_types, body))
}

/// Returns the value of each column of `record` that is a blob.
fn parse_blobs(record: &[u8]) -> Option<Vec<Option<Vec<u8>>>> {
    const FIXED_BYTES: [usize; 12] = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0];
    let (serial_types, mut body) = parse_header(record)?;
    let read_column = |serial_type: usize| {
        let length = FIXED_BYTES.get(serial_type).copied();
        let value = body.split_off(..length.unwrap_or_else(|| (serial_type - 12) / 2))?;
        Some((length.is_none() && serial_type.is_multiple_of(2)).then(|| value.to_vec()))
    };
    serial_types.into_iter().map(read_column).collect()
}

impl LeafPages {
    /// Finds the rows in the file at `path`. It does not read the WAL.
    pub fn scan(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut pages = Self {
            page_count: file.metadata()?.len() / PAGE_BYTES as u64,
            file,
            locations: BTreeMap::new(),
        };
        // A free page keeps deleted rows and former versions.
        let free_pages = pages.list_free_pages()?;
        for number in (2..=pages.page_count).filter(|number| !free_pages.contains(number)) {
            let page = pages.read_page(number)?;
            let cell_count = read_number(&page, 3, 2).filter(|_| page[0] == TABLE_LEAF_TYPE);
            for index in 0..cell_count.unwrap_or(0) as usize {
                if let Some(cell) = parse_cell(&page, index)
                    && let Some((serial_types, _)) = parse_header(cell.local)
                    && matches!(serial_types[..], [_, second, ..] if second >= 13 && second % 2 == 1)
                {
                    (pages.locations).insert((serial_types.len(), cell.row_id), (number, index));
                }
            }
        }
        Ok(pages)
    }

    /// Returns the usable bytes of the page `number`, or none if the file has no such page.
    fn read_page(&self, number: u64) -> io::Result<Vec<u8>> {
        if !(1..=self.page_count).contains(&number) {
            return Ok(Vec::new());
        }
        let mut page = vec![0; USABLE_BYTES];
        (self.file).read_exact_at(&mut page, (number - 1) * PAGE_BYTES as u64)?;
        Ok(page)
    }

    fn list_free_pages(&self) -> io::Result<BTreeSet<u64>> {
        let mut numbers = BTreeSet::new();
        let header = self.read_page(1)?;
        let mut next = read_number(&header, FIRST_FREELIST_TRUNK_OFFSET, 4);
        while let Some(number) = next.filter(|number| numbers.insert(*number)) {
            let trunk = self.read_page(number)?;
            let leaf_count =
                read_number(&trunk, 4, 4).filter(|count| *count < PAGE_BYTES as u64 / 4);
            let indexes = 0..leaf_count.unwrap_or(0) as usize;
            numbers.extend(indexes.filter_map(|index| read_number(&trunk, 8 + 4 * index, 4)));
            next = read_number(&trunk, 0, 4);
        }
        Ok(numbers)
    }

    /// Iterates over the rowids of the table with `column_count` columns.
    pub fn iter_row_ids(&self, column_count: usize) -> impl Iterator<Item = i64> {
        let keys = (column_count, i64::MIN)..=(column_count, i64::MAX);
        self.locations.range(keys).map(|((_, row_id), _)| *row_id)
    }

    /// Returns the columns of a row that are blobs, or `None` if the row is missing or malformed.
    pub fn read_blobs(
        &self,
        column_count: usize,
        row_id: i64,
    ) -> io::Result<Option<Vec<Option<Vec<u8>>>>> {
        let Some(&(number, index)) = self.locations.get(&(column_count, row_id)) else {
            return Ok(None);
        };
        let page = self.read_page(number)?;
        let Some(cell) = parse_cell(&page, index) else {
            return Ok(None);
        };
        let (mut record, mut next) = (cell.local.to_vec(), cell.first_overflow_page);
        let mut visited = BTreeSet::new();
        while record.len() < cell.record_bytes && visited.insert(next) {
            let overflow = self.read_page(next)?;
            record.extend(overflow.iter().skip(4));
            next = read_number(&overflow, 0, 4).unwrap_or(0);
        }
        Ok(parse_blobs(&record))
    }
}
