//! Among other things, this keeps the library mapped after a worker thread has ended, since a core's thread may outlast that.

fn main() {
    napi_build::setup();
}
