//! Makes up values of a type by answering its `Deserialize`, so that no variant or field can be forgotten.
//!
//! Each number depends on the name of its field, so two fields that swap their places change the bytes.

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, SeqAccess, VariantAccess, Visitor,
};
use std::cell::RefCell;
use std::collections::BTreeMap;

/// Every text is this, since a head takes no other.
const HEAD: &str = "h2-0000000012-ASNFZ4mrze8FAAAAAP____8AAAAB_____gAAAAL____9AAAAA_____wAAAAE____-wcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHB6brAAAAAAAAAAABAAAAAgAAAAAAAAAD__________8AAAAFAAAAAAAAAAAAAAAAAAAAAQAAAAsAAAAAAAAAAAAAAAmW0tPL";

/// Which variant the enum at each path takes. Any other takes its first.
type Choices = BTreeMap<String, usize>;

/// One for each variant of each enum within the type, with the path to that variant.
pub fn of_every_variant<T: DeserializeOwned>() -> Vec<(String, T)> {
    let (mut samples, mut expanded) = (Vec::new(), Vec::new());
    let mut wanted = vec![(None, Choices::new())];
    while let Some((name, choices)) = wanted.pop() {
        let met = RefCell::default();
        let sample = T::deserialize(Place { path: String::new(), choices: &choices, met: &met }).unwrap();
        samples.extend(name.map(|name| (name, sample)));
        for Enum { kind, path, variants } in met.take() {
            if expanded.contains(&kind) {
                continue;
            }
            expanded.push(kind);
            // The first comes out first, so a variant that is appended changes no other's sample.
            for (index, variant) in variants.iter().enumerate().rev() {
                let choices = choices.clone().into_iter().chain([(path.clone(), index)]).collect();
                wanted.push((Some(format!("{path}/{variant}")), choices));
            }
        }
    }
    samples
}

struct Enum {
    kind: &'static str,
    path: String,
    variants: &'static [&'static str],
}

#[derive(Clone)]
struct Place<'a> {
    path: String,
    choices: &'a Choices,
    met: &'a RefCell<Vec<Enum>>,
}

impl<'a> Place<'a> {
    fn within(&self, name: impl std::fmt::Display) -> Place<'a> {
        Place { path: format!("{}/{name}", self.path), ..self.clone() }
    }

    fn parts(&self, names: impl IntoIterator<Item = impl std::fmt::Display>) -> Parts<'a> {
        Parts(Vec::from_iter(names.into_iter().map(|name| self.within(name))).into_iter())
    }

    /// It leaves room for a duration's nanoseconds to carry into its seconds.
    fn number(&self) -> u64 {
        self.path.bytes().fold(0, |hash, byte| blockpool_block::mix(hash ^ u64::from(byte))) >> 1
    }
}

macro_rules! numbers {
    ($($ask:ident $give:ident $kind:ty,)*) => {$(
        fn $ask<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$give(self.number() as $kind)
        }
    )*};
}

impl<'de> Deserializer<'de> for Place<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64,
        deserialize_f32 visit_f32 f32, deserialize_f64 visit_f64 f64,
    }

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 char unit_struct map identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("{} has a type that this file has yet to make up", self.path)))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.number().is_multiple_of(2))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(HEAD)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    /// This is also a block's shortest form.
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(&[0])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(0..length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.met.borrow_mut().push(Enum { kind: std::any::type_name::<V::Value>(), path: self.path.clone(), variants });
        let index = self.choices.get(&self.path).copied().unwrap_or(0);
        visitor.visit_enum(Variant(index as u32, self.within(variants[index])))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Parts<'a>(std::vec::IntoIter<Place<'a>>);

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.0.next().map(|place| seed.deserialize(place)).transpose()
    }
}

struct Variant<'a>(u32, Place<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Place<'a>;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Place<'a>), Error> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.0))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Place<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}
