//! The running calls and the exported objects, which JavaScript knows by their ids.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures_util::future::{AbortHandle, LocalBoxFuture, abortable};
use js_sys::Promise;
use wasm_bindgen::prelude::*;

use super::create_record;
use crate::Result;
use crate::records::Error;

thread_local! {
    static CALLS: RefCell<BTreeMap<u32, AbortHandle>> = RefCell::default();
    static OBJECTS: RefCell<BTreeMap<u32, Rc<dyn Any>>> = RefCell::default();
    static LAST_OBJECT_ID: Cell<u32> = const { Cell::new(0) };
}

/// Runs `body`. The promise is rejected with an object of `code` and `detail`.
pub(crate) fn start_call(call_id: u32, body: LocalBoxFuture<'static, Result<JsValue>>) -> Promise {
    let (body, abort_handle) = abortable(body);
    CALLS.with_borrow_mut(|calls| calls.insert(call_id, abort_handle));
    wasm_bindgen_futures::future_to_promise(async move {
        let result = body.await.unwrap_or_else(|_| Err(vireo_client::Error::Closed.into()));
        CALLS.with_borrow_mut(|calls| calls.remove(&call_id));
        result.map_err(|Error::Failed { code, detail }| {
            create_record(&[("code", code.into()), ("detail", detail.into())])
        })
    })
}

/// Drops the future of a call, unless it has ended.
#[wasm_bindgen(js_name = abortCall)]
pub fn abort_call(call_id: u32) {
    CALLS.with_borrow(|calls| calls.get(&call_id).map(AbortHandle::abort));
}

/// Keeps `object` until [`release_object`], and returns its reference.
pub(crate) fn add_object(type_name: &str, object: Rc<dyn Any>) -> JsValue {
    let id = LAST_OBJECT_ID.get().wrapping_add(1);
    LAST_OBJECT_ID.set(id);
    OBJECTS.with_borrow_mut(|objects| objects.insert(id, object));
    create_record(&[("objectType", type_name.into()), ("objectId", id.into())])
}

pub(crate) fn get_object<T: Any>(id: u32) -> Result<Rc<T>> {
    let object = OBJECTS.with_borrow(|objects| objects.get(&id)?.clone().downcast().ok());
    Ok(object.ok_or(vireo_client::Error::Closed)?)
}

/// Drops an object once its running calls have ended.
#[wasm_bindgen(js_name = releaseObject)]
pub fn release_object(id: u32) {
    OBJECTS.with_borrow_mut(|objects| objects.remove(&id));
}
