// What a node does with a database that has thrown DamagedFile: it keeps the file, and starts anew.
#pragma once

#include "core/base/files.h"

namespace layercast::inline results {

// FILE.damaged
Path set_aside_place(const Path& file);

// Moves a closed database to that place. One that lies there already is retired first.
void set_aside(const Path& file);

// Moves the database that was set aside from `file` on to FILE.damaged-ID, and returns that name.
Path retire_set_aside(const Path& file);

// Keeps `file` as FILE.damaged-ID, and gives its name to `mended`. Both must be closed.
void replace_damaged(const Path& file, const Path& mended);

// With its log.
void remove_database(const Path& file);

}  // namespace layercast::inline results
