//! Reading stored verdicts from the logs.

use crate::log::Coverage;
use crate::mesh::Mesh;

impl Mesh {
    /// Calls `visit` with each encoded verdict in `positions`, reading one chunk at a time.
    pub(crate) fn visit_verdict_entries(
        &mut self,
        positions: &Coverage,
        mut visit: impl FnMut(&mut Mesh, &[u8]),
    ) {
        let mut verdicts: Coverage = positions
            .iter()
            .filter(|(log, _)| log.stream.is_verdict())
            .collect();
        while let Some((chunk, offsets)) = verdicts.pop_chunk() {
            for (_, entry) in self.logs.read_entries(chunk, offsets) {
                visit(self, &entry);
            }
        }
    }
}
