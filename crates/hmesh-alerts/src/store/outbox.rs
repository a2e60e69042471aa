//! Durable queues of the alerts about which outputs may have a message to send.
//!
//! An entry only says where to look: [`Receiver::find_due_message`] decides what is sent. So any change
//! of an alert can queue it again, and the queues can be rebuilt from the first alert.

use std::sync::{Arc, Weak};

use hmesh_verdict::alert::Alert;
use rusqlite::{Connection, OptionalExtension, params};

use super::connection::Transaction;
use super::deliveries::is_delivered;
use super::messages::Receiver;
use super::metadata::get_store_id;
use super::{AlertStore, StoreError};
use crate::message::{Message, MessageKind};

/// New alerts wait for one transaction that examines this many.
const ALERTS_PER_TRANSACTION: i64 = 1024;
/// The inclusive ranges of the stored failure counts of failed and of refused alerts.
const FAILED_COUNTS: (u32, u32) = (1, REFUSED_COUNTS.0 - 1);
const REFUSED_COUNTS: (u32, u32) = (1 << 30, u32::MAX);

/// The undelivered messages of one kind, for one output.
#[derive(Clone)]
pub struct Outbox {
    store: AlertStore,
    name: Arc<str>,
    receiver: Receiver,
}

/// An undelivered message.
#[derive(Clone, Debug)]
pub struct OutboxEntry {
    /// The number of its alert, finding or report.
    pub sequence: i64,
    /// What is sent.
    pub message: Message,
    /// 0 before the first attempt. A failure raises it above those of the other failed entries.
    pub failure_count: u32,
    /// Whether the receiver has rejected the alert itself. The output sets it on a failed entry.
    pub is_refused: bool,
}

/// Keeps outputs from sending before the store has the annotations, which say what is muted or delivered.
#[derive(Default)]
pub struct OutputHold {
    /// The only `store_id` under which outputs may send. `None` permits all.
    released_store_id: Option<String>,
    /// Whether an output with undelivered alerts has been held.
    is_awaited: bool,
}

/// The names of this process's outboxes of findings. The rows of a removed output stay in the tables.
#[derive(Default)]
pub struct FindingOutboxes(Vec<Weak<str>>);

impl FindingOutboxes {
    pub fn list_names(&mut self) -> Vec<Arc<str>> {
        self.0.retain(|name| name.strong_count() > 0);
        self.0.iter().filter_map(Weak::upgrade).collect()
    }
}

impl AlertStore {
    /// Holds the outputs until [`Self::release_outputs`], and again after each repair.
    pub(crate) fn hold_outputs(&self) {
        self.0.output_hold.lock().released_store_id = Some(String::new());
    }

    pub(crate) fn has_held_alerts(&self) -> bool {
        self.0.output_hold.lock().is_awaited
    }

    pub(crate) fn release_outputs(&self, store_id: &str) {
        let released = OutputHold {
            released_store_id: Some(store_id.to_owned()),
            is_awaited: false,
        };
        if std::mem::replace(&mut *self.0.output_hold.lock(), released).is_awaited {
            self.advance_revision();
        }
    }
}

impl Outbox {
    /// Returns the outbox with `name`, for a receiver that gets every alert. A new name starts at the
    /// store's first alert.
    pub fn new(store: AlertStore, name: String) -> Self {
        Self::for_receiver(store, name, "", MessageKind::Alerts, |_| true)
    }

    /// Returns the outbox with `name`, for the receiver at `address`, which gets the alerts that
    /// `is_selected`. It shares its deliveries with other consoles' outboxes of that name and address.
    pub fn for_receiver(
        store: AlertStore,
        name: String,
        address: &str,
        kind: MessageKind,
        is_selected: impl Fn(&Alert) -> bool + Send + Sync + 'static,
    ) -> Self {
        // The address may hold a secret, and annotations reach other machines.
        let hash = blake3::hash(format!("{name:?} {address}").as_bytes());
        let receiver = Receiver {
            destination: hex::encode(&hash.as_bytes()[..8]),
            kind,
            is_selected: Arc::new(is_selected),
        };
        let name = Arc::from(match kind {
            MessageKind::Alerts => name,
            kind => format!("{name}\n{}", serde_json::json!(kind)),
        });
        if kind == MessageKind::Findings {
            (store.0.finding_outboxes.lock().0).push(Arc::downgrade(&name));
        }
        Self {
            store,
            name,
            receiver,
        }
    }

    /// Returns a name that is equal on the servers that share this outbox's deliveries.
    pub fn format_shared_name(&self) -> String {
        format!(
            "{} {}",
            self.receiver.destination,
            serde_json::json!(self.receiver.kind)
        )
    }

    /// Returns those of the message `keys` that the receiver has.
    pub async fn select_delivered(&self, keys: Vec<String>) -> Result<Vec<String>, StoreError> {
        let receiver = self.receiver.clone();
        (self.store)
            .read(move |connection| select_keys(connection, &receiver, keys, true))
            .await
    }

    /// Records that another node has delivered the messages `keys`.
    pub async fn record_peer_deliveries(&self, keys: Vec<String>) -> Result<(), StoreError> {
        self.write(move |Self { receiver, .. }, transaction| {
            receiver.record_deliveries(
                transaction,
                &select_keys(transaction, receiver, keys, false)?,
            )
        })
        .await
    }

    async fn write<T: Send + 'static>(
        &self,
        update: impl FnOnce(&Self, &Transaction) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let outbox = self.clone();
        (self.store)
            .write(move |transaction| update(&outbox, transaction))
            .await
    }

    /// Returns up to `limit` each of the new, the failed and the refused entries, in that order, so
    /// that no group hides another. Within a group, the entry that has waited longest is first.
    pub async fn load_entries(&self, limit: u32) -> Result<Vec<OutboxEntry>, StoreError> {
        let mut imported_sequence = Some(0);
        while let Some(after) = imported_sequence {
            let import = move |outbox: &Self, transaction: &Transaction| {
                outbox.import_progress(transaction, after)
            };
            imported_sequence = self.write(import).await?;
        }
        loop {
            let load = self.write(move |outbox, transaction| {
                if outbox.receiver.kind == MessageKind::FleetProblems {
                    let destination = &outbox.receiver.destination;
                    super::reports::register_problem_output(
                        transaction,
                        &outbox.name,
                        destination,
                    )?;
                }
                if outbox.check_hold(transaction)? {
                    return Ok(Some(Vec::new()));
                }
                match outbox.enqueue_alerts(transaction, limit)? {
                    true => outbox.select_entries(transaction, limit),
                    false => Ok(None),
                }
            });
            if let Some(entries) = load.await? {
                return Ok(entries);
            }
        }
    }

    /// Returns whether the outputs are held, and records that this one waits if it has alerts.
    fn check_hold(&self, connection: &Connection) -> rusqlite::Result<bool> {
        let store_id = get_store_id(connection)?;
        let mut hold = self.store.0.output_hold.lock();
        let is_held =
            (hold.released_store_id.as_ref()).is_some_and(|released| *released != store_id);
        hold.is_awaited |= is_held && self.count_pending(connection)? > 0;
        Ok(is_held)
    }

    /// If the output's progress was made under another destination, or under none, records a part of it
    /// under the present one, from the sequence `after`. Returns where to continue.
    fn import_progress(
        &self,
        transaction: &Transaction,
        after: i64,
    ) -> rusqlite::Result<Option<i64>> {
        let names = [&*self.name, &self.receiver.destination];
        let Some(last_sequence) = transaction
            .prepare_cached(
                "SELECT last_sequence FROM outputs WHERE name = ? AND destination IS NOT ?",
            )?
            .query_row(names, |row| row.get::<_, i64>(0))
            .optional()?
        else {
            return Ok(None);
        };
        let (end, mut keys) = (
            last_sequence.min(after + ALERTS_PER_TRANSACTION),
            Vec::new(),
        );
        let mut select = transaction
            .prepare_cached("SELECT failure_count FROM outbox WHERE output = ? AND sequence = ?")?;
        for sequence in after + 1..=end {
            let failure_count = select
                .query_row(params![self.name, sequence], |row| row.get(0))
                .optional()?;
            keys.extend(
                self.receiver
                    .import_progress(transaction, sequence, failure_count)?,
            );
        }
        self.receiver.record_deliveries(transaction, &keys)?;
        if end == last_sequence {
            transaction.execute("UPDATE outputs SET destination = ?2 WHERE name = ?1", names)?;
        }
        Ok((end < last_sequence).then_some(end))
    }

    /// Queues the alerts after the output's cursor that have a message, until `limit` entries have had
    /// no attempt. Returns false if it stopped earlier, after [`ALERTS_PER_TRANSACTION`].
    fn enqueue_alerts(&self, transaction: &Connection, limit: u32) -> rusqlite::Result<bool> {
        let (start, mut free_count): (i64, u32) = transaction
            .prepare_cached(
                "SELECT ifnull((SELECT last_sequence FROM outputs WHERE name = ?1), 0),
                 max(0, ?2 - (SELECT count(*) FROM outbox WHERE output = ?1 AND failure_count = 0))",
            )?
            .query_row(params![self.name, limit], |row| row.try_into())?;
        let (mut cursor, last_sequence) = (start, self.receiver.get_last_sequence(transaction)?);
        while free_count > 0 && cursor < last_sequence.min(start + ALERTS_PER_TRANSACTION) {
            cursor += 1;
            if self
                .receiver
                .find_due_message(transaction, cursor)?
                .is_some()
            {
                transaction
                    .prepare_cached("INSERT OR IGNORE INTO outbox VALUES (?, 0, ?)")?
                    .execute(params![self.name, cursor])?;
                free_count -= 1;
            }
        }
        if cursor > start {
            transaction
                .prepare_cached("REPLACE INTO outputs VALUES (?, ?, ?)")?
                .execute(params![self.name, cursor, self.receiver.destination])?;
        }
        Ok(free_count == 0 || cursor >= last_sequence)
    }

    /// Returns the first entries of each group, or `None` after deleting some that had no message.
    fn select_entries(
        &self,
        transaction: &Transaction,
        limit: u32,
    ) -> rusqlite::Result<Option<Vec<OutboxEntry>>> {
        let mut select = transaction.prepare_cached(
            "SELECT sequence, failure_count FROM outbox
             WHERE output = ? AND failure_count BETWEEN ? AND ? ORDER BY failure_count, sequence LIMIT ?",
        )?;
        let (mut entries, mut is_complete) = (Vec::new(), true);
        for (min_count, max_count) in [(0, 0), FAILED_COUNTS, REFUSED_COUNTS] {
            let rows = select
                .query_map(params![self.name, min_count, max_count, limit], |row| {
                    row.try_into()
                })?
                .collect::<rusqlite::Result<Vec<(i64, u32)>>>()?;
            for (sequence, failure_count) in rows {
                let message = self.refresh_entry(transaction, sequence)?;
                is_complete &= message.is_some();
                entries.extend(message.map(|message| OutboxEntry {
                    sequence,
                    message,
                    failure_count,
                    is_refused: min_count == REFUSED_COUNTS.0,
                }));
            }
        }
        Ok(is_complete.then_some(entries))
    }

    /// Returns the message of the entry with `sequence`, and deletes an entry that has none.
    fn refresh_entry(
        &self,
        transaction: &Transaction,
        sequence: i64,
    ) -> rusqlite::Result<Option<Message>> {
        let message = self.receiver.find_due_message(transaction, sequence)?;
        if message.is_none() {
            transaction
                .prepare_cached("DELETE FROM outbox WHERE output = ? AND sequence = ?")?
                .execute(params![self.name, sequence])?;
        }
        Ok(message)
    }

    /// Records that the receiver may get the unverified alerts among `entries`, so that their
    /// withdrawal is sent even after a crash. Returns `entries` without those that are no longer due.
    pub async fn record_attempts(
        &self,
        entries: Vec<OutboxEntry>,
    ) -> Result<Vec<OutboxEntry>, StoreError> {
        let update = self.write(move |outbox, transaction| {
            let mut queued = Vec::new();
            for entry in entries {
                let sequence = entry.sequence;
                if outbox.refresh_entry(transaction, sequence)?.is_some() {
                    if outbox.receiver.kind == MessageKind::Alerts {
                        outbox.receiver.record_attempt(transaction, sequence)?;
                    }
                    queued.push(entry);
                }
            }
            Ok(queued)
        });
        let queued = update.await?;
        self.store.0.new_annotations.send_replace(());
        Ok(queued)
    }

    /// Records the `delivered` entries, and moves the `failed` ones to the end of their group. An alert
    /// that has changed during its delivery stays queued.
    pub async fn record_results(
        &self,
        delivered: Vec<OutboxEntry>,
        failed: Vec<OutboxEntry>,
    ) -> Result<(), StoreError> {
        self.write(move |outbox, transaction| {
            let keys = delivered.iter().map(|entry| entry.message.format_key());
            outbox
                .receiver
                .record_deliveries(transaction, &Vec::from_iter(keys))?;
            for entry in delivered {
                outbox.refresh_entry(transaction, entry.sequence)?;
            }
            let mut statement = transaction.prepare_cached(
                "UPDATE outbox SET failure_count = (
                         SELECT min(ifnull(max(failure_count) + 1, ?3), ?4) FROM outbox
                         WHERE output = ?1 AND failure_count BETWEEN ?3 AND ?4
                     ) WHERE output = ?1 AND sequence = ?2",
            )?;
            for entry in failed {
                let (min_count, max_count) = match entry.is_refused {
                    true => REFUSED_COUNTS,
                    false => FAILED_COUNTS,
                };
                let sequence = entry.sequence;
                statement.execute(params![outbox.name, sequence, min_count, max_count])?;
            }
            Ok(())
        })
        .await
    }

    /// Returns the number of undelivered messages.
    pub async fn count_entries(&self) -> Result<i64, StoreError> {
        let outbox = self.clone();
        (self.store)
            .read(move |connection| outbox.count_pending(connection))
            .await
    }

    fn count_pending(&self, connection: &Connection) -> rusqlite::Result<i64> {
        connection
            .prepare_cached(
                "SELECT ?2 - ifnull((SELECT last_sequence FROM outputs WHERE name = ?1), 0)
                 + (SELECT count(*) FROM outbox WHERE output = ?1)",
            )?
            .query_row(
                params![self.name, self.receiver.get_last_sequence(connection)?],
                |row| row.get(0),
            )
    }
}

/// Returns the delivered ones of `keys`, or else the others.
fn select_keys(
    connection: &Connection,
    receiver: &Receiver,
    keys: Vec<String>,
    selects_delivered: bool,
) -> rusqlite::Result<Vec<String>> {
    let mut selected = Vec::new();
    for key in keys {
        if is_delivered(connection, &receiver.destination, &key)? == selects_delivered {
            selected.push(key);
        }
    }
    Ok(selected)
}
