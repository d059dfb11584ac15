//! Lets one instance of asynchronous code serve callers with many result types. A generic one is compiled
//! for each call site, which made up a large part of the browser package. See `journal/browser.md`.

use std::any::Any;
use std::marker::PhantomData;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::future::{BoxFuture, FutureExt};

/// A value without its type.
pub type Erased = Box<dyn Any + Send>;

/// Gives the result of a future its type `T` back.
#[must_use = "a future does nothing unless it is awaited"]
pub struct TypedFuture<'a, T, E> {
    future: BoxFuture<'a, Result<Erased, E>>,
    output: PhantomData<fn() -> T>,
}

impl<'a, T, E> TypedFuture<'a, T, E> {
    /// A successful result of `future` must be a `T`.
    pub fn new(future: BoxFuture<'a, Result<Erased, E>>) -> Self {
        Self { future, output: PhantomData }
    }
}

impl<T: 'static, E> Future for TypedFuture<'_, T, E> {
    type Output = Result<T, E>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.future
            .poll_unpin(context)
            .map_ok(|value| *value.downcast().expect("the value is a `T`"))
    }
}
