// The tokens, such as `{frame:04}`, by which a command learns which frames to make.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/jobs/frames.h"

namespace wick {

// Release 0.1 knew fewer spellings, and its stored jobs may have the others as text. It read only `{frame}`,
// `{frame_end}` and `{frame_each}`, with a width but no letter, and also after a `$`.
enum class Spellings : uint8_t { of_release_0_1, all };

// Replaces `{frame}` or `{frame_start}`, and `{frame_end}`, in either case of letters. `{frame:04}` and
// `{frame:04d}` pad. Other braces stay, and so does a shell's `${frame}`.
std::string with_frames(std::string_view text, Chunk chunk, Spellings spellings = Spellings::all);

// Whether a declared output has `{frame_each}`, and so stands for a file for every frame of a chunk.
bool is_for_each_frame(std::string_view pattern);
std::vector<std::string> outputs_of(std::string_view pattern, Chunk chunk,
                                    Spellings spellings = Spellings::all);

// Refuses outputs that two tasks would share.
Result<void> check_own_outputs(std::span<const std::string> patterns, std::span<const Chunk> chunks);

struct FramedCommand {
  std::span<const std::string> arguments;
  std::span<const std::string> outputs;
  std::span<const std::string> environment;
  std::span<const std::string> fixed = {};  // What was given with the job, and is the same in every frame.
};

// Refuses a command that would succeed without making every frame: one with a mistyped token, one that is
// told only the first frame of each chunk, or one whose tasks share an output.
Result<void> check_frame_tokens(const FramedCommand& command, std::span<const Chunk> chunks);

}  // namespace wick
