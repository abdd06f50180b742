//! A copy of what each saved VM reads, kept on the array so that it outlives etcd (R27).
//!
//! A copy is cut into notices `SAVER.HASH.INDEX.PIECE` that belong to no cluster. It counts only if its pieces add up to
//! its hash. The savers are spread over 256 folders, so that looking one up lists few others.

use crate::{Array, Error};
use futures::future::try_join_all;
use std::collections::BTreeMap;

const FOLDERS: &str = "saves-";
/// In hexadecimal, beside a UUID, this fits a name.
const PIECE_BYTES: usize = 64;

/// `saver` has letters, digits and dashes. Durable once it returns. The saver's other copies are then removed.
pub async fn keep(array: &Array, saver: &str, content: &[u8]) -> Result<(), Error> {
    replace(array, saver, &notices_of(saver, content)).await
}

pub async fn remove(array: &Array, saver: &str) -> Result<(), Error> {
    replace(array, saver, &[]).await
}

/// Each copy with its saver. One whose copy was being replaced may have two.
pub async fn all(array: &Array) -> Result<Vec<(String, Vec<u8>)>, Error> {
    let mut folders = array.list_notices("").await?;
    folders.retain(|folder| folder.starts_with(FOLDERS));
    let notices = try_join_all(Vec::from_iter(folders.iter().map(|folder| array.list_notices(folder)))).await?;
    Ok(whole_copies(&notices.concat()))
}

async fn replace(array: &Array, saver: &str, notices: &[String]) -> Result<(), Error> {
    let folder = format!("{FOLDERS}{}", &hash_of(saver.as_bytes())[..2]);
    let listed = array.list_notices(&folder).await?;
    for notice in notices {
        array.post_notice(&folder, notice).await?;
    }
    for earlier in listed.iter().filter(|it| it.split('.').next() == Some(saver) && !notices.contains(it)) {
        array.remove_notice(&folder, earlier).await?;
    }
    Ok(())
}

fn notices_of(saver: &str, content: &[u8]) -> Vec<String> {
    let (hash, pieces) = (hash_of(content), content.chunks(PIECE_BYTES).enumerate());
    pieces.map(|(index, piece)| format!("{saver}.{hash}.{index}.{}", hex::encode(piece))).collect()
}

fn whole_copies(notices: &[String]) -> Vec<(String, Vec<u8>)> {
    let mut copies = BTreeMap::<_, BTreeMap<usize, Vec<u8>>>::new();
    for notice in notices {
        if let [saver, hash, index, piece] = Vec::from_iter(notice.split('.'))[..] {
            copies.entry((saver, hash)).or_default().extend(index.parse().ok().zip(hex::decode(piece).ok()));
        }
    }
    let if_whole = |((saver, hash), pieces): ((&str, &str), BTreeMap<_, Vec<u8>>)| {
        let content = Vec::from_iter(pieces.into_values().flatten());
        (hash_of(&content) == hash).then(|| (saver.to_owned(), content))
    };
    copies.into_iter().filter_map(if_whole).collect()
}

fn hash_of(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..16].into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_comes_back_in_any_order_and_only_if_it_is_whole() {
        let (saver, content) =
            ("vm-4dea22b3-1d52-d8f3-2516-782e98ab3fa0", Vec::from_iter((0..=255).cycle().take(1000)));
        let mut notices = notices_of(saver, &content);
        notices.iter().for_each(|notice| assert_eq!(crate::check_name(notice), Ok(())));
        notices.reverse();
        notices.extend(notices_of(saver, &[7; 100]).pop());
        assert_eq!(whole_copies(&notices), [(saver.to_owned(), content)]);
        assert_eq!(whole_copies(&notices[1..]), []);
    }
}
