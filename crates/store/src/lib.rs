//! One disk's folder: batches, the map, checkpoints and cleaning.
