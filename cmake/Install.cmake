# What `cmake --install` installs, besides the library of src/core/api.
include(GNUInstallDirs)

set(manual ${PROJECT_BINARY_DIR}/layercast.1.gz)
add_custom_command(OUTPUT ${manual} DEPENDS layercast packaging/write-manual
  COMMAND ${PROJECT_SOURCE_DIR}/packaging/write-manual $<TARGET_FILE:layercast> ${manual})
add_custom_target(manual ALL DEPENDS ${manual})

# Where find_program() in os/programs.h looks.
set(helpers libexec/layercast)

install(TARGETS layercast DESTINATION bin)
install(TARGETS layercast-receiver DESTINATION ${helpers})
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/layercast USE_SOURCE_PERMISSIONS
  PATTERN build EXCLUDE)
install(DIRECTORY docs DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES README.md CHANGELOG.md LICENSE NOTICE DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
install(FILES ${manual} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(FILES packaging/completion.bash RENAME layercast
  DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES packaging/layercast@.service DESTINATION lib/systemd/system)

# The terms of what is compiled in.
foreach(package libasio-dev libc6-dev libcli11-dev libsodium-dev libsqlitecpp-dev
                libxxhash-dev nlohmann-json3-dev node-d3)
  install(FILES /usr/share/doc/${package}/copyright RENAME copyright.${package}
    DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
endforeach()
install(FILES build/hls-js/LICENSE RENAME copyright.hls.js
  DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)

# A copy of our own, because depending on Debian's etcd-server would start a system service.
if(ETCD)
  file(REAL_PATH ${ETCD} etcd_program)
  install(PROGRAMS ${etcd_program} DESTINATION ${helpers} RENAME etcd)
  cmake_path(GET etcd_program PARENT_PATH etcd_bin)
  install(FILES ${etcd_bin}/../share/doc/etcd-server/copyright RENAME copyright.etcd
    DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
endif()
