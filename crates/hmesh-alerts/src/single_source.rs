//! Marks alerts whose two sources turn out to be copies of one node's events.

use crate::annotation::Action;
use crate::store::{alerts, annotation_updates, read_clock};
use crate::{AlertStore, StoreError};

impl AlertStore {
    /// Records that `node` had acknowledged every event of the alert `alert_id`. Every console then sets
    /// its `single_source`, and each output gets one message. The alert is never withdrawn, or a node
    /// could cancel any alert by signing copies of its events.
    pub async fn mark_single_source(
        &self,
        alert_id: String,
        node: String,
    ) -> Result<(), StoreError> {
        let update = self.write(move |transaction| {
            let stored = alerts::find_alert(transaction, &alert_id)?;
            let Some(stored) = stored.filter(|stored| !stored.single_source) else {
                return Ok(());
            };
            let action = Action::MarkSingleSource {
                node,
                detected_by: stored.alert.detected_by,
                detected_at: stored.alert.detected_at,
            };
            annotation_updates::insert_console_action(transaction, &alert_id, read_clock(), action)
        });
        update.await?;
        self.record_annotation();
        Ok(())
    }
}
