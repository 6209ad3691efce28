// How a process tells its descendants something, in a way that holds when it is stopped or dead.
//
// Each *note* is an empty file in /dev/shm/wick-TOPIC-UID, whose name says it all.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace wick {

// It is withdrawn when this ends.
class Note {
 public:
  Note(std::string_view topic, const std::string& text);
  Note(const Note&) = delete;
  ~Note();

  bool was_made() const { return !path_.empty(); }
  // A reader may give the note a byte.
  bool was_read() const;

 private:
  std::string path_;
};

// Each one's name begins with its text.
std::vector<std::filesystem::path> notes_on(std::string_view topic);
// False for a note from another PID namespace, where the number means another process.
bool has_ended(const std::filesystem::path& note, pid_t process);

// The nearest comes first.
std::vector<pid_t> self_and_ancestors();
// Its entries may come and go meanwhile.
std::vector<std::filesystem::path> paths_in(const std::string& folder);

}  // namespace wick
