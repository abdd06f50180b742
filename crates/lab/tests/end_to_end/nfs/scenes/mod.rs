//! What happens inside the machine. A scene is an ignored test that starts a `Site` and ends with `finish`.

mod crashes;
mod folders;
mod moves;
mod names;
mod options;
mod outages;
mod recovery;
