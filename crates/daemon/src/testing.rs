//! What several modules' tests share.

use blockpool_block::HeadName;
use blockpool_disk::Head;

/// That of a disk that has just been made.
pub fn first_head() -> Head {
    let any = "h1-0000000012-ASNFZ4mrze8FAAAAAP____8AAAAB_____gAAAAL____9AAAAA_____wAAAAE____-wcHBwcHBwcHBwcHBwcHBwcHBwcH\
               BwcHBwcHBwcHB6lbAwAAAAAAAAABAAAAAgAAAAAAAAADBf__________AAAABQAAAAAAAAAAAQAAAAAAAAABAAAACwEAAAAAAAAAAB0sJqQ1";
    let any = Head::try_from(HeadName::from(any)).unwrap();
    Head::first(any.epoch, any.base)
}
