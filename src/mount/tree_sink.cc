#include "mount/tree_sink.h"

#include "mount/tree.h"

namespace wick::mount {

bool TreeSink::covers(const Place& place) const { return tree_.outputs.covers(place); }
bool TreeSink::holds(const Place& place) const { return tree_.outputs.holds(place); }
bool TreeSink::is_log(const Place& place) const {
  return tree_.outputs.has_logs() && tree_.outputs.is_log(place);
}
bool TreeSink::hides(const Inode& directory, const std::string& name) const {
  return tree_.outputs.hides(directory, name);
}

void TreeSink::will_change(Inode& file) { tree_.index.will_change(file); }

bool TreeSink::covers_close(const Inode& file) { return tree_.behind.covers_close(file); }
bool TreeSink::prepare_lookup(const Place& place) { return tree_.behind.prepare_lookup(place); }
bool TreeSink::queue(Inode& file) { return tree_.behind.queued().save(file); }
void TreeSink::begin_upload(Inode& file) { tree_.behind.queue().uploads().add(file.shared_from_this()); }
void TreeSink::cancel_upload(Inode& file) { tree_.behind.queue().uploads().cancel(file); }
bool TreeSink::has_only_claimed_changes() { return tree_.behind.queue().has_only_claimed_changes(); }
void TreeSink::wait_for_room() { tree_.behind.queue().wait_for_room(); }
void TreeSink::wait_for_sent(const Inode& directory, const std::string& name) {
  tree_.behind.queue().wait_for_sent(directory, name);
}
void TreeSink::flush() { tree_.behind.queue().flush(); }

void TreeSink::isolate() {
  is_behind_ = true;
  tree_.behind.enable();
}

}  // namespace wick::mount
