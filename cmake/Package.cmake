# The .deb that `cpack` makes of the installation.
set(debian ${PROJECT_SOURCE_DIR}/packaging/debian)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Layercast project <layercast@example.org>"
  CACHE STRING "Who answers for the package")
set(CPACK_PACKAGE_DESCRIPTION "One tower broadcasts live layered video to tens of thousands of phones.
Layercast plans the coded packets of each layer, rehearses the broadcast on
one machine or many, and says whether each group of phones got its promise.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# Only `import` and `watch` run FFmpeg, so a cluster's nodes can do without.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "ffmpeg (>= 7:5.1)")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS bash-completion)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${debian}/triggers)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_POST_BUILD_SCRIPTS ${debian}/repack.cmake)

# The files that Debian expects of a package.
set(made ${PROJECT_BINARY_DIR}/debian)
string(TIMESTAMP today "%a, %d %b %Y 00:00:00 +0000" UTC)
configure_file(${debian}/changelog.in ${made}/changelog @ONLY)
add_custom_command(OUTPUT ${made}/changelog.gz DEPENDS ${made}/changelog
  COMMAND gzip -9 --no-name --keep --force ${made}/changelog)
add_custom_target(debian_changelog DEPENDS ${made}/changelog.gz)
add_dependencies(manual debian_changelog)
file(READ NOTICE notice)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS NOTICE)
configure_file(${debian}/copyright.in ${made}/copyright @ONLY)
install(FILES ${made}/changelog.gz ${made}/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR})
install(FILES ${debian}/lintian-overrides RENAME layercast
  DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides)

include(CPack)
