//! The rows of a move: whatever the source sends, the destination keeps serving its other accounts.
#![no_main]

mod edit;

use edit::{Edit, apply_edit};

libfuzzer_sys::fuzz_target!(|changes: Vec<(u8, u8, Edit)>| {
    vireo_sim::import_modified_export(|rows| {
        for (row_index, operation, edit) in changes {
            let index = usize::from(row_index) % rows.len();
            if operation % 8 == 0 {
                rows.push(rows[index].clone());
            }
            let row = &mut rows[index];
            match operation % 8 {
                0 | 1 => row.key = apply_edit(&row.key, &edit).into(),
                2 => row.value = None,
                _ => row.value = row.value.take().map(|value| apply_edit(&value, &edit).into()),
            }
        }
    });
});
