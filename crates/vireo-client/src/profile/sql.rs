//! Cached statements and column types.

use rusqlite::types::{Assign, FromSql, FromSqlError, FromSqlResult, ValueRef};
use rusqlite::{Connection, OptionalExtension, Params, Row, ToSql};
use serde::Serialize;
use serde::de::DeserializeOwned;
use vireo_protocol::{decode, encode};

use crate::{Error, Result};

/// A column in the protocol's binary encoding.
pub(crate) struct Encoded<T>(pub T);

impl<T: Serialize> ToSql for Encoded<T> {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        encode(&self.0).to_sql(target)
    }
}

impl<T: DeserializeOwned> FromSql for Encoded<T> {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        decode(value.as_blob()?).map(Self).map_err(FromSqlError::other)
    }
}

/// Runs statements through the connection's statement cache.
pub(crate) trait Statements {
    fn execute_cached(&self, sql: &str, parameters: impl Params) -> Result<usize>;

    /// Returns every row as a tuple.
    fn query_rows<T>(&self, sql: &str, parameters: impl Params) -> Result<Vec<T>>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>;

    /// Decodes the first column of the first row.
    fn query_value<T: DeserializeOwned>(
        &self,
        sql: &str,
        parameters: impl Params,
    ) -> Result<Option<T>>;
}

impl Statements for Connection {
    fn execute_cached(&self, sql: &str, parameters: impl Params) -> Result<usize> {
        Ok(self.prepare_cached(sql)?.execute(parameters)?)
    }

    fn query_rows<T>(&self, sql: &str, parameters: impl Params) -> Result<Vec<T>>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>,
    {
        let mut statement = self.prepare_cached(sql)?;
        let rows = statement.query_map(parameters, |row| T::try_from(row))?;
        Ok(rows.collect::<rusqlite::Result<_>>()?)
    }

    fn query_value<T: DeserializeOwned>(
        &self,
        sql: &str,
        parameters: impl Params,
    ) -> Result<Option<T>> {
        let value = self.prepare_cached(sql)?.query_row(parameters, |row| row.get(0)).optional()?;
        Ok(value.map(|Encoded(value)| value))
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Profile(format!("cannot use the profile database: {error}"))
    }
}
